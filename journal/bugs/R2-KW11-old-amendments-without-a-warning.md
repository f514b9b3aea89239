# An archive on an old disk gave an old network file and old amendments

**Found by** reading the project's own documents (a model).

**How it showed.** `/v1/network` and `/v1/amendments/{topic}` answered 200 while the archive was catching up.

**Cause.** Nodes need amendments in order to start, and an archive needs those nodes, so these routes asked nothing.

**Fix.** Both answer `catching_up` with what they have under `held`, as the list already did. Nodes, the SDK and the explorer take that, so a network still starts in any order. An archive that has been removed is no longer waited for.

**Tests.** `an_archive_on_an_old_disk_says_so_on_every_route`.

**Cost.** Another client of these routes must read `held`, or try again. That is so for as long as another archive has not been heard since this one started.
