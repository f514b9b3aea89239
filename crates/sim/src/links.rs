//! The network, as TCP shows it: each link is in order, and loss appears as delay or as the end of the link.
//! Different links overtake each other freely.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::address::{Address, Process};
use crate::dice::{Dice, ms};

const RETRANSMISSION: Duration = ms(200);

/// Later links have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LinkId(pub u64);

struct Link {
    ends: [Process; 2],
    /// When the last thing sent to each end arrives.
    busy_until: [Duration; 2],
    /// What would arrive after this is lost.
    ends_at: Option<Duration>,
}

/// Nothing gets from one side to the other until it is over. The way back is a cut of its own.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub from: Vec<Address>,
    pub to: Vec<Address>,
    pub until: Duration,
}

#[derive(Default)]
pub(crate) struct Links {
    links: Vec<Link>,
    /// Each machine's links that have not ended, oldest first.
    open: BTreeMap<Address, Vec<LinkId>>,
    pub cuts: Vec<Cut>,
    pub latency: Duration,
    pub loss_percent: u64,
}

impl Links {
    pub fn open(&mut self, ends: [Process; 2]) -> LinkId {
        self.links.push(Link { ends, busy_until: [Duration::ZERO; 2], ends_at: None });
        let id = LinkId(self.links.len() as u64 - 1);
        ends.iter().for_each(|end| self.open.entry(end.address).or_default().push(id));
        id
    }

    pub fn clear_at(&self, from: Address, to: Address, now: Duration) -> Duration {
        let blocks = |cut: &&Cut| cut.until > now && cut.from.contains(&from) && cut.to.contains(&to);
        self.cuts.iter().filter(blocks).map(|cut| cut.until).fold(now, Ord::max)
    }

    pub fn other_end(&self, id: LinkId, from: Address) -> Process {
        let ends = self.links[id.0 as usize].ends;
        ends[usize::from(ends[0].address == from)]
    }

    /// Who gets what `sender` sends now, and when. The machines take `transit` over it.
    pub fn carry(
        &mut self,
        id: LinkId,
        sender: Address,
        now: Duration,
        transit: Duration,
        dice: &mut Dice,
    ) -> (Process, Duration) {
        let ends = self.links[id.0 as usize].ends;
        let end = usize::from(ends[0].address == sender);
        let mut arrival = self.clear_at(sender, ends[end].address, now) + transit + dice.up_to(self.latency);
        if dice.percent(self.loss_percent) {
            arrival += RETRANSMISSION;
        }
        let busy_until = &mut self.links[id.0 as usize].busy_until[end];
        *busy_until = arrival.max(*busy_until);
        (ends[end], *busy_until)
    }

    pub fn is_lost(&self, id: LinkId, arrival: Duration) -> bool {
        self.links[id.0 as usize].ends_at.is_some_and(|end| end < arrival)
    }

    /// Ends a link, and gives its two ends unless it had ended already.
    pub fn end(&mut self, id: LinkId, at: Duration) -> Option<[Process; 2]> {
        let link = Some(&mut self.links[id.0 as usize]).filter(|link| link.ends_at.is_none())?;
        link.ends_at = Some(at);
        link.ends.iter().for_each(|end| self.open.entry(end.address).or_default().retain(|&it| it != id));
        Some(link.ends)
    }

    pub fn of(&self, address: Address) -> Vec<LinkId> {
        self.open.get(&address).cloned().unwrap_or_default()
    }
}
