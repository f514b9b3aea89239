# H20. One /24 keeps all strangers from the validators

Status: open

**How it showed.** With 256 links to each validator, one from each address of a /24, `pay --direct` was not confirmed in 10 s. Listed
gateways and archives are not affected.

**Cause.** Among addresses that hold one place each, only an idle place gives way, and a validator has 256 for strangers.

**Fix.** None yet. Places should be counted by prefix too.

**Tests.** `reproductions/security/seats-taken.py` shows it.

**Cost.** None.
