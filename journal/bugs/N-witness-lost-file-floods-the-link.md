# Copying a lost file over a slow link stopped the voting

Status: fixed

**Found by.** A tester of [the fix for readiness without a file](N-witness-ready-without-a-file.md), which made it worse.

**How it showed.** A validator started without a file of 5 MB, and its line to the witness carried 2 MB a second. The line then carried 41 MB, and no seal was signed for 13 s.

**Cause.** The same run was asked for twice a second until it came, and each ask was answered in full, ahead of new seals.

**Fix.** A run that is on its way is asked for again only after 10 s.

**Tests.** `validator: a_lost_file_is_seldom_asked_for_again_while_it_is_on_its_way` and `storage/lost-file-floods-the-link`.

**Cost.** After a lost link, the copying resumes up to 10 s later.

**What remains.** Seals still wait behind one run, which is up to 8 MiB. Damage that a scrub finds is asked for as before.
