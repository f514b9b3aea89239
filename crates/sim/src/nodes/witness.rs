//! A witness, which takes as long over each request as its disk does.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_chain::ToWitness;
use tallyline_witness::Session;

use super::{Exit, Input, Node, decode, open_chain};
use crate::context::Context;
use crate::links::LinkId;

pub(super) struct Witness {
    rules: tallyline_witness::Witness,
    requests: VecDeque<(Duration, LinkId, ToWitness)>,
    newest_link: LinkId,
}

impl Witness {
    pub fn start(context: &mut Context) -> Result<Self, Exit> {
        let chain = open_chain(&context.scenario, context.me.address, context.disk())?;
        let rules = tallyline_witness::Witness::new(chain, 0);
        Ok(Self { rules, requests: VecDeque::new(), newest_link: LinkId(0) })
    }
}

impl Node for Witness {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        let Input::Message(link, bytes) = input else { return Ok(()) };
        self.newest_link = self.newest_link.max(link);
        match decode(&bytes) {
            // The real server never goes back to an older link. Other stragglers are left for the rules to refuse.
            ToWitness::Hello { .. } if link < self.newest_link => context.close(link),
            request => self.requests.push_back((context.sync_ends(), link, request)),
        }
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        while let Some((_, link, request)) = self.requests.pop_front_if(|(due, ..)| *due <= context.now) {
            let reply = self.rules.handle(Session(link.0), request, context.wall())?;
            context.send(link, &reply);
            if let Some(before) = self.rules.poll_prune() {
                self.rules.chain().pruner().prune(before.0)?;
                self.rules.chain().scrubber().step()?;
            }
        }
        Ok(self.requests.front().map(|(due, ..)| *due))
    }
}
