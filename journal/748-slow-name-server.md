# A silent name server prevented all new connections

The second independent check of 0.5.0's operator's tools made the first of two name servers silent, so each lookup took 5 s. A restarted gateway never connected: a connection is abandoned after 1.5 s,
and its lookup's result was discarded with it. All lookups also shared one thread.

A process now keeps the last address of each name, connects to it at once, and looks the name up again in the background, on up to 16 threads. The client of etcd had the same mistake, and keeps its addresses too;
that part was found by reading and has no test with a slow name server.

Starting the keepalive after the lookup lost, because every reconnection would still take 5 s. Cost: after a name has changed, one attempt goes to the earlier address.

Test: `test_a_gateway_connects_while_the_first_name_server_is_silent` fails without the fix.
