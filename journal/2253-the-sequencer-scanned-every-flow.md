# The sequencer scanned every flow ten times a second

A profile of `huvela.toml` in the simulator showed `Sequencer::update_tenant`, which visits all of a tenant's flows, one per gateway thread. It ran every 100 ms for each tenant, and again for each new flow.
At the target that is 400,000 flows per pass and sequencer. `qos_sequencer_benchmark` had hidden it, because it had 128 clients instead of 1,200.

The scan only yields the gateways' shares, which matter once a sequencer is silent or misses a gateway. So a tenant with *n* flows is now scanned every *n* / 128 × 100 ms, and as before while any gateway is unheard.
A new flow raises the count and stops raises of shares at once, which keeps the rule of `spec/fallback.pml`. Nothing changes below 128 flows.

| `qos_sequencer_benchmark`, uncongested, 1,200 clients, on a busy machine | Cores of one sequencer |
|---|---|
| Before | 1.50, 1.44, 1.09 |
| After | 0.26, 0.24, 0.32 |

Keeping the count incrementally would need a list of flows by their last report, and a maximum of the shares. That is more state for each report, to save a scan that now takes a tenth of the time.
