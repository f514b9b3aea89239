//! Ways to misbehave under load. The process runs the production code, and what it hears or says is tampered with.

use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::wire::{self, Answer, FromGateway, FromValidator, Refusal, ToValidator};
use tallyline_protocol::{Body, BundleError, BundleRoot, Exclusions, Stamp};

use super::{Input, decode};
use crate::context::Context;
use crate::host::Address;
use crate::links::LinkId;

/// How a validator treats gateways, or a gateway its payers.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Conduct {
    /// As the production code does.
    #[default]
    Honest,
    /// It drops every bundle or payment unread.
    Silent,
    /// It does all the work, and keeps its votes to itself. A gateway sends signs of life in place of receipts.
    Withholds,
    /// It holds back all that it says for this long.
    Late(Duration),
    /// A validator says at once that every bundle is malformed.
    Slanders,
    /// A validator refuses every payment at once.
    Refuses(Refusal),
    /// A validator's votes do not verify.
    FalseSignatures,
    /// A validator leaves out a third of each bundle, a different third from its neighbours.
    Excludes,
    /// A validator cites bundles that do not exist, and votes in others' names.
    Invents,
    /// A validator serves no bodies.
    WithholdsBodies,
    /// A validator serves false ones.
    FalseBodies,
}

impl Conduct {
    /// Deals with an input, if the production code is not to see it.
    pub(crate) fn intercepts(&self, context: &mut Context, input: &Input) -> bool {
        let Input::Message(link, bytes) = input else { return false };
        match (context.me.address, context.peer(*link)) {
            (Address::Validator(_), Address::Gateway(_)) => match decode(bytes) {
                ToValidator::Submit(root, body) => self.intercepts_bundle(context, *link, root, &body),
                ToValidator::GetBodies(_) => matches!(self, Self::Silent | Self::WithholdsBodies),
                _ => false,
            },
            (Address::Gateway(_), Address::Fleet(_)) => *self == Self::Silent,
            _ => false,
        }
    }

    /// What is sent in place of a message, and how much later.
    pub(crate) fn distort(&self, from: Address, to: Address, bytes: Bytes) -> Option<(Bytes, Duration)> {
        let bytes = match (from, to) {
            (Address::Validator(_), Address::Gateway(_)) => {
                wire::encode(&self.distort_reply(decode(&bytes))?)
            }
            (Address::Gateway(_), Address::Fleet(_)) => match self {
                Self::Withholds => wire::encode(&FromGateway::Alive),
                _ => bytes,
            },
            _ => return Some((bytes, Duration::ZERO)),
        };
        Some((bytes, if let Self::Late(delay) = *self { delay } else { Duration::ZERO }))
    }

    fn intercepts_bundle(
        &self,
        context: &mut Context,
        link: LinkId,
        bundle: BundleRoot,
        body: &Body,
    ) -> bool {
        let Address::Validator(index) = context.me.address else { return false };
        let positions = 0..body.claimed_count();
        let (vote, refusals) = match self {
            Self::Silent => return true,
            Self::Slanders => {
                context.send(link, &FromValidator::Rejected(bundle, BundleError::Malformed));
                return true;
            }
            Self::Refuses(refusal) => {
                (None, positions.map(|position| (position as u16, refusal.clone())).collect())
            }
            Self::Excludes => {
                let exclusions: Exclusions =
                    positions.filter(|at| (at + index.as_usize() / 3) % 3 == 0).collect();
                let refusals =
                    exclusions.iter().map(|position| (position as u16, Refusal::Overlaps)).collect();
                let stamp = Stamp { bundle, exclusions };
                (Some(context.scenario.sample.vote(index.0, 0, context.wall(), &stamp)), refusals)
            }
            _ => return false,
        };
        context.send(
            link,
            &FromValidator::Answer(Box::new(Answer { bundle, vote, earlier: Vec::new(), refusals })),
        );
        true
    }

    fn distort_reply(&self, mut reply: FromValidator) -> Option<FromValidator> {
        match (self, &mut reply) {
            (Self::Withholds, FromValidator::Answer(_)) => return None,
            (Self::FalseSignatures, FromValidator::Answer(answer)) => {
                answer.vote.iter_mut().for_each(|vote| vote.timestamp.0 += 1);
            }
            (Self::Invents, FromValidator::Answer(answer)) => {
                if let Answer { bundle, vote: Some(vote), earlier, .. } = &mut **answer {
                    let invented = |number| BundleRoot(bundle.0.map(|byte| byte ^ number));
                    *earlier = (1..=200).map(|number| (invented(number), vote.clone())).collect();
                    vote.validator.0 += 1000;
                }
            }
            (Self::FalseBodies, FromValidator::Body(_, body)) => *body = Some(Body(vec![1, 2, 3].into())),
            _ => {}
        }
        Some(reply)
    }
}
