tierq_add_test(cluster tierq_cluster)
