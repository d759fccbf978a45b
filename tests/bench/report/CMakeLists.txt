tierq_add_test(report tierq_report)
