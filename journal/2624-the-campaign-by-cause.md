# The campaign by cause

All figures are from the simulator, on modeled disks. Before the changes of 2620-2627, 51 of the 261 small `realistic` seeds among 110001-110289 broke a promise.
