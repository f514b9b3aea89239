//! Which of a watch's sources sends proofs, and which are read at all. Nothing here does I/O or reads a clock.

use std::time::Duration;

use tallyline_api::delivery::{ARCHIVE_GRACE, GRACE};
use tallyline_poll::is_majority;
use tokio::time::Instant;

/// The least time between two changes of the lead. Changing places takes new connections. Overloaded nodes, which are each late
/// in turn, must not get a storm of those.
const LEAST_TURN: Duration = Duration::from_secs(2);
/// A busy account reads the archives after so many payments. That bounds the ids in memory, and what a restart fetches again.
const MAX_UNLISTED: usize = 1 << 15;

/// One of a watch's streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Seat {
    /// One of the two lanes to delivery nodes. A lane moves on when its node fails.
    Node(usize),
    /// The archive at this position of the network file.
    Archive(usize),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Roles {
    nodes: Group,
    archives: Group,
    listed_nodes: usize,
    /// Each lane's node, as a position in the account's order of them.
    ranks: [usize; 2],
    /// Counts the reasons to read the archives out of turn.
    pub summons: u64,
    /// Counts the times that many payments have come. No node can make those up, so they have the archives read however often.
    floods: u64,
    /// Whether each lane's node has left something out since an archive was last read.
    gaps: [bool; 2],
    hurried_at: Option<Instant>,
    /// For how long a node may be [waiting](State::Waiting) before it counts as down. It differs between watches.
    pub patience: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Group {
    sources: Vec<Source>,
    /// The one that is asked for proofs.
    lead: usize,
    changed_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Source {
    state: State,
    /// When the last stream was opened that has reached its end.
    read_at: Option<Instant>,
    /// Whether some stream has reached its end or failed.
    was_tried: bool,
    /// How many of its streams have failed since one was level. It is counted only as far as it matters.
    failures: usize,
    /// Whether it has been level, with no break in the watch's hearing since.
    is_read: bool,
    /// When it was first found waiting, if it has not been level since.
    waiting_since: Option<Instant>,
}

/// How a source's stream stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum State {
    /// It is being opened, or is not needed now.
    #[default]
    Closed,
    /// Its first page has come.
    Open,
    /// It is open, and has been read to its end once.
    Level,
    /// It has failed, and has not answered since.
    Down,
    /// The same for a delivery node that says it waits for the archives. All tills hear that at once, so it sends none to them yet.
    Waiting,
}

impl State {
    fn has_failed(self) -> bool {
        matches!(self, Self::Down | Self::Waiting)
    }
}

impl Roles {
    /// For a network with so many delivery nodes and archives. `spread` differs between accounts.
    pub fn new(listed_nodes: usize, archives: usize, spread: usize) -> Self {
        let group = |count, lead| Group { sources: vec![Source::default(); count], lead, changed_at: None };
        let (nodes, archives) = (group(listed_nodes.min(2), 0), group(archives, spread % archives));
        Self {
            nodes,
            archives,
            listed_nodes,
            ranks: [0, 1],
            summons: 0,
            floods: 0,
            gaps: [false; 2],
            hurried_at: None,
            patience: Duration::MAX,
        }
    }

    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        (0..self.nodes.sources.len())
            .map(Seat::Node)
            .chain((0..self.archives.sources.len()).map(Seat::Archive))
    }

    /// The source that is asked for proofs.
    pub fn lead(&self) -> Seat {
        if self.has_a_node() { Seat::Node(self.nodes.lead) } else { Seat::Archive(self.archives.lead) }
    }

    /// Whether this source's stream is to carry proofs. A mere visit to an archive is not opened again for that.
    pub fn proves(&self, seat: Seat) -> bool {
        self.lead() == seat && !matches!(seat, Seat::Archive(archive) if !self.holds(archive))
    }

    /// The rank of the node that this source is to hedge for.
    pub fn hedged_by(&self, seat: Seat) -> Option<usize> {
        matches!(seat, Seat::Node(lane) if lane != self.nodes.lead).then(|| self.ranks[self.nodes.lead])
    }

    /// Whether payments still come while this lane has no stream.
    pub fn can_spare(&self, lane: usize) -> bool {
        self.nodes.sources.get(1 - lane).is_some_and(|other| other.state == State::Level)
    }

    /// How long a payment that this source names is left for another to bring.
    pub fn grace(&self, seat: Seat) -> Duration {
        match seat {
            _ if self.lead() == seat => Duration::ZERO,
            _ if !matches!(self.source(self.lead()).state, State::Open | State::Level) => Duration::ZERO,
            Seat::Archive(archive) if !self.holds(archive) && self.source(seat).read_at.is_some() => {
                ARCHIVE_GRACE
            }
            _ => GRACE,
        }
    }

    /// Whether this archive's stream stays open. None does while two delivery nodes can check each other, and a lane first tries
    /// every node that it can have. The last node is then checked by the account's first archive that answers, so that each archive
    /// gets only its share of the tills.
    pub fn holds(&self, archive: usize) -> bool {
        let Group { sources, lead, .. } = &self.archives;
        let mut earlier = (*lead..sources.len()).chain(0..*lead).take_while(|&it| it != archive);
        let is_stranded = self.nodes.sources.iter().any(|lane| lane.failures >= self.listed_nodes);
        let are_most_down =
            is_majority(sources.iter().filter(|it| it.state == State::Down).count(), sources.len());
        self.listed_nodes < 2
            || self.nodes.sources.iter().all(|lane| lane.state == State::Down)
            || (!self.has_a_node() && are_most_down && sources[archive].state != State::Down)
            || (is_stranded && earlier.all(|it| sources[it].state == State::Down))
    }

    /// This archive's place in the account's order of them.
    pub fn turn_of(&self, archive: usize) -> u32 {
        let Group { sources, lead, .. } = &self.archives;
        ((archive + sources.len() - lead) % sources.len()) as u32
    }

    /// Changes when there is a new reason to read the archives out of turn. These are the summonses and the floods.
    pub fn reasons(&self) -> (u64, u64) {
        (self.summons, self.floods)
    }

    pub fn rank(&self, lane: usize) -> usize {
        self.ranks[lane]
    }

    pub fn reachable(&self) -> usize {
        self.seats().filter(|&seat| !self.source(seat).state.has_failed()).count()
    }

    /// Whether the watch has yielded all that a majority of the archives had, and has gone on hearing since.
    pub fn is_abreast(&self) -> bool {
        let archives = &self.archives.sources;
        is_majority(archives.iter().filter(|it| it.is_read).count(), archives.len())
    }

    pub fn is_caught_up(&self) -> bool {
        self.reachable() > 0 && self.seats().all(|seat| self.source(seat).was_tried)
    }

    /// Whether there is no use in waiting for this archive to list what was heard at that time. One that is down is waited for,
    /// or else all the tills would ask it about each payment of its outage as soon as it was back.
    pub fn has_read_since(&self, archive: usize, time: Instant) -> bool {
        self.holds(archive) || self.archives.sources[archive].read_at.max(self.hurried_at) >= Some(time)
    }

    /// A stream that was opened at `opened_at` has come to `state`.
    pub fn handle_state(&mut self, seat: Seat, state: State, opened_at: Instant) {
        let (listed_nodes, patience, was_deaf) = (self.listed_nodes, self.patience, self.is_deaf());
        let (group, index) = self.group_of(seat);
        let source = &mut group.sources[index];
        source.waiting_since = match state {
            State::Level => None,
            _ => source.waiting_since.or((state == State::Waiting).then_some(opened_at)),
        };
        // Most archives may be dead, and then only those that are left can deliver.
        let state = if source.waiting_since.is_some_and(|it| opened_at - it >= patience) {
            State::Down
        } else {
            state
        };
        source.failures = match state {
            State::Level | State::Waiting => 0,
            State::Down => listed_nodes.min(source.failures + 1),
            State::Closed | State::Open => source.failures,
        };
        source.state = state;
        source.was_tried |= state == State::Level || state.has_failed();
        if state == State::Level {
            (source.read_at, source.is_read) = (Some(opened_at), true);
            if matches!(seat, Seat::Archive(_)) {
                self.gaps = [false; 2];
            }
        }
        if self.is_deaf() {
            self.archives.sources.iter_mut().for_each(|it| it.is_read = false);
        } else if was_deaf && matches!(seat, Seat::Node(_)) {
            self.summons += 1;
        }
    }

    /// This source has left something out. Unless the other lane has gone on, only the archives have it. If it has, they are
    /// left to their turns, since all the tills of a node that comes back get here at once.
    pub fn handle_gap(&mut self, seat: Seat) {
        let is_covered = matches!(seat, Seat::Node(lane) if self.can_spare(lane));
        if let Seat::Node(lane) = seat {
            self.gaps[lane] = true;
        }
        self.summons += u64::from(!is_covered || self.gaps == [true; 2]);
        self.archives.sources.iter_mut().for_each(|it| it.is_read &= is_covered || it.state == State::Level);
    }

    /// This source has proved a payment that the lead had not brought in time.
    pub fn handle_overtaking(&mut self, seat: Seat, now: Instant) {
        let (group, index) = self.group_of(seat);
        if group.lead != index && group.changed_at.is_none_or(|at| at + LEAST_TURN <= now) {
            (group.lead, group.changed_at) = (index, Some(now));
        }
    }

    /// Puts a lane on the first node from this rank on that the other lane does not have.
    pub fn move_lane(&mut self, lane: usize, rank: usize) {
        let is_taken = self.listed_nodes > 1 && rank % self.listed_nodes == self.ranks[1 - lane];
        self.ranks[lane] = (rank + usize::from(is_taken)) % self.listed_nodes;
    }

    /// Whether a stream that has brought `before` payments, and now `more`, should have the archives read.
    pub fn is_due_after(before: usize, more: usize) -> bool {
        before % MAX_UNLISTED + more >= MAX_UNLISTED
    }

    pub fn handle_flood(&mut self) {
        self.floods += 1;
    }

    pub fn handle_hurry(&mut self, now: Instant) {
        self.hurried_at = Some(now);
    }

    fn is_deaf(&self) -> bool {
        !self.has_a_node() && self.archives.sources.iter().all(|it| it.state != State::Level)
    }

    fn has_a_node(&self) -> bool {
        self.nodes.sources.iter().any(|source| !source.state.has_failed())
    }

    fn source(&self, seat: Seat) -> Source {
        match seat {
            Seat::Node(lane) => self.nodes.sources[lane],
            Seat::Archive(index) => self.archives.sources[index],
        }
    }

    fn group_of(&mut self, seat: Seat) -> (&mut Group, usize) {
        match seat {
            Seat::Node(lane) => (&mut self.nodes, lane),
            Seat::Archive(index) => (&mut self.archives, index),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_that_is_down_is_asked_about_no_payment_until_it_has_been_read() {
        let (mut roles, now) = (Roles::new(2, 3, 0), Instant::now());
        let is_asked = [State::Down, State::Open, State::Level].map(|state| {
            roles.handle_state(Seat::Archive(0), state, now);
            roles.has_read_since(0, now)
        });
        assert_eq!(is_asked, [false, false, true]);
    }

    #[test]
    fn a_node_that_waits_for_the_archives_sends_its_till_to_them_only_once_they_seem_dead() {
        let (mut roles, now) = (Roles { patience: LEAST_TURN, ..Roles::new(2, 3, 0) }, Instant::now());
        for lane in [0, 1, 0, 1] {
            roles.handle_state(Seat::Node(lane), State::Waiting, now);
        }
        assert_eq!(([0, 1, 2].map(|it| roles.holds(it)), roles.reachable()), ([false; 3], 3));
        let mut later = roles.clone();
        (0..2).for_each(|lane| later.handle_state(Seat::Node(lane), State::Open, now + LEAST_TURN));
        assert_eq!([0, 1, 2].map(|it| later.holds(it)), [true; 3]);
        (0..2).for_each(|archive| roles.handle_state(Seat::Archive(archive), State::Down, now));
        assert_eq!([0, 1, 2].map(|it| roles.holds(it)), [false, false, true]);
    }

    #[test]
    fn the_first_archive_that_answers_checks_the_last_node() {
        let (mut roles, now) = (Roles::new(2, 3, 2), Instant::now());
        (0..2).for_each(|_| roles.handle_state(Seat::Node(1), State::Down, now));
        assert_eq!([0, 1, 2].map(|it| roles.holds(it)), [false, false, true]);
        roles.handle_state(Seat::Archive(2), State::Down, now);
        assert_eq!([0, 1, 2].map(|it| roles.holds(it)), [true, false, true]);
    }

    #[test]
    fn the_archives_check_the_last_node_until_a_second_is_back() {
        let (mut roles, now) = (Roles::new(3, 3, 0), Instant::now());
        roles.handle_state(Seat::Node(0), State::Level, now);
        let holds = [State::Down, State::Down, State::Down, State::Open, State::Level].map(|state| {
            roles.handle_state(Seat::Node(1), state, now);
            roles.holds(0)
        });
        assert_eq!(holds, [false, false, true, true, false]);
    }

    #[test]
    fn a_watch_is_abreast_from_reading_most_archives_until_it_may_have_missed_something() {
        let (mut roles, now) = (Roles::new(2, 3, 0), Instant::now());
        let read = |roles: &mut Roles| {
            let each = [0, 1].map(|archive| {
                roles.handle_state(Seat::Archive(archive), State::Level, now);
                roles.handle_state(Seat::Archive(archive), State::Closed, now);
                roles.is_abreast()
            });
            assert_eq!(each, [false, true]);
        };
        read(&mut roles);
        roles.handle_gap(Seat::Node(0));
        read(&mut roles);
        roles.handle_state(Seat::Node(1), State::Level, now);
        roles.handle_gap(Seat::Node(0));
        roles.handle_state(Seat::Node(0), State::Down, now);
        assert!(roles.is_abreast());
        roles.handle_state(Seat::Node(1), State::Down, now);
        roles.handle_state(Seat::Node(1), State::Level, now);
        assert_eq!(roles.summons, 2);
        read(&mut roles);
    }
}
