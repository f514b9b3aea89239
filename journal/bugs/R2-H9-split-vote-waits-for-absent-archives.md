# A split vote waited a second for each absent archive

**Found by** a tester of readers, archives and settlement (a model).

**How it showed.** With 7 neighbours of 15 archives down, some endings took over 5 s.

**Cause.** An archive that was d places behind waited d seconds, with no bound.

**Fix.** The first still has a second to itself. All the others come one by one within the next. With up to three archives nothing changes.
A validator of an older release refuses such a proposal as `OutOfTurn`, and the archive repeats it.

**Test.** `any_number_of_archives_come_one_by_one_within_two_seconds`.

**Cost.** When the first is down, the others come closer together, so more of them propose and a round is likelier to split. Their distance doubles in each round.
The wait still runs on the validators' clocks. Another tester saw 6.2 s with three archives and clocks 4 s apart, which this does not change.
