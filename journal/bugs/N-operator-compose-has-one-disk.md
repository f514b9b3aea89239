# `compose.yaml` had both copies of a bank's journal on one disk

Status: fixed

**Found by.** A tester of the operator's tools, by reading.

**How it showed.** It was not run. Docker keeps its named volumes on one disk, which a bank refuses. The health checks used plain HTTP, which a node with a certificate does not serve.

**Fix.** The mirror is a folder of the host, where another disk is to be mounted. The three public health checks try HTTPS too, and `prometheus.yml` says what to add for it.

**Tests.** `the_compose_file_has_a_bank_s_mirror_on_a_disk_of_its_own_and_checks_public_nodes_over_https_too` compares its text with the configs that `member init` makes, and fails with the old file. The file has still never been started.
