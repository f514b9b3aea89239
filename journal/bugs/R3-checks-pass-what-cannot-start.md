# `member check` and `network assemble` passed what cannot work

**Found by** testers of the operator's tools and of the manual (models).

**How it showed.** `member check` exited with 0 for a TLS key that was not the certificate's, a file that was no certificate, a missing `opening_orders`, and a bank's `data` that was the archive's. `network assemble` took any text as an address.

**Cause.** The check had tests of its own, which were weaker than the nodes'. Nothing looked at a public part's addresses.

**Fix.** The check calls what the nodes call: the server's loader of certificates, and each role's `DataFolder::check`. A public part whose addresses are to be published, in a network file or in a draft, is read by `PublicPart::load`, which refuses any that is not a host and a port, or a URL.
Network files that exist are read as before.

**Cost.** None.

**Tests.** `the_check_names_each_mistake`, and `a_part_is_refused_unless_its_addresses_can_be_dialled`.
