# A controller with another key_prefix was ready

The independent check of 0.5.0's operator's tools restarted one controller with `/tierq` for `/tierq/`. It led an empty state of its own and answered `/readyz` with 200, so a rolling restart went on.

A controller whose state has no node is now not ready while its etcd has keys outside its prefix, and the reply names one. Refusing every state without nodes lost, because a new cluster starts its controllers first.

Cost: a new cluster on a shared etcd is ready only once a node has registered. A controller with a wrong and empty `etcd` still looks like a new cluster.

Test: `test_a_controller_with_another_key_prefix_is_not_ready` fails without the fix.
