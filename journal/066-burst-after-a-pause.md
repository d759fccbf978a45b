# A burst that exhausted the quota

In the 40-node form of `pause-storm.toml`, the greedy tenant missed its reservation in 2 of 8 seeds. After the gateways'
pause it took 107 units in 0.3 s, with a burst allowance of 19: each pool's depth holds a whole request, and the
reservation also catches up. Spare requests then went on at their rate, the window's quota ran out after 7 s, and the
tenant completed nothing for 3 s. I first suspected the gateways' credit, but a tenant that small gets none.

Lowering the spare rate by the sum of the depths would have cost the tenant 30% of its limit all the time. The owner now
keeps one more bucket over both pools, and holds spare tokens back only while that one is in debt. All of 12 seeds hold.
