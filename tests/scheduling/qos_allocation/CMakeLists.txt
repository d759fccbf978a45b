# A program of its own, because it replaces `operator new`.
tierq_add_test(qos_allocation tierq_qos tierq_base)
