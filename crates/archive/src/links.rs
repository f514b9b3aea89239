//! Serving heads, records, bodies and receipts on links. A client that does not read holds up only its own answers.

use std::time::Duration;

use axum::body::Bytes;
use tallyline_link::{Link, Listener, Receiver, Sender};
use tallyline_protocol::wire::{self, FromArchive, MAX_BODY_REQUESTS, ToArchive};
use tallyline_protocol::{BundleRoot, Network, Record, Sequence, Sight, ValidatorIndex};
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::error::Error;
use crate::frontend::{Frontend, Pool};
use crate::newest_seals::newest_vote;
use crate::query::missed::Receipts;
use crate::store::{NewestUnknown, Store};
use crate::writer::Stall;

/// The longest request is a list of roots, or of as many ids.
pub(crate) const MAX_REQUEST_BYTES: usize = 16 + MAX_BODY_REQUESTS * size_of::<BundleRoot>();
/// One that never reads holds a read of bodies, so this many can hold about a gigabyte.
pub(crate) const MAX_STRANGERS: usize = 512;
const BODIES_PER_READ: usize = 8;
const IDS_PER_READ: usize = 32;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
enum Hangup {
    #[error(transparent)]
    Link(#[from] tallyline_link::Error),
    #[error(transparent)]
    Frontend(#[from] Problem),
    #[error(transparent)]
    Salvaging(#[from] NewestUnknown),
    #[error("only a listed delivery node may ask that")]
    NoDeliveryNode,
    #[error("the client is not reading")]
    Stalled(#[from] tokio::time::error::Elapsed),
}

/// The only way to a client, so that no answer can skip the veil.
struct Answers<'a> {
    sender: &'a mut Sender,
    network: &'a Network,
    sight: Sight,
}

/// An encoded answer that the client may see.
struct Frame(Bytes);

impl Answers<'_> {
    fn frame(&self, answer: FromArchive) -> Result<Frame, tallyline_link::Error> {
        let shown = if self.sight.is_whole() { Some(answer) } else { answer.veiled(self.network) };
        let reason = "this network is closed, and only a link key that its file lists may ask that";
        Ok(Frame(wire::encode(&shown.ok_or_else(|| tallyline_link::Error::Malformed(reason.to_owned()))?)))
    }

    async fn feed(&mut self, Frame(bytes): Frame) -> Result<(), Hangup> {
        Ok(self.sender.feed(&bytes).await?)
    }
}

/// A starting validator must get through to ask for its newest seal, and so must an archive that is refilling.
pub(crate) fn listed(network: &Network) -> Vec<tallyline_protocol::PublicKey> {
    let validators = network.validators().map(|(_, validator)| validator.link_key);
    let delivery = network.file().delivery.iter().map(|it| it.link_key);
    validators.chain(network.file().archives.iter().map(|it| it.link_key)).chain(delivery).collect()
}

pub(crate) async fn serve(listener: &Listener, frontend: Frontend, amendments: &Amendments) {
    let mut clients = JoinSet::new();
    loop {
        let (link, frontend) = (listener.accept().await, frontend.clone());
        while clients.try_join_next().is_some() {}
        clients.spawn(serve_one(link, frontend, amendments.network()));
    }
}

async fn serve_one(link: Link, frontend: Frontend, network: std::sync::Arc<Network>) {
    let evicted = link.evicted();
    let delivers = link.peer().is_some_and(|key| network.is_delivery_node(&key));
    let (network, peer) = (&*network, link.peer());
    let (mut requests, mut sender) = link.split();
    let mut answers = Answers { sender: &mut sender, network, sight: network.sight_of(peer) };
    let error = tokio::select! {
        Err(error) = converse(&mut requests, &frontend, &mut answers, delivers) => error,
        error = evicted => error.into(),
    };
    tracing::debug!(%error, "a client's link ended");
    match error {
        Hangup::Link(error) => sender.hang_up(&error).await,
        Hangup::Frontend(problem) if problem.code == "damaged" => {
            sender.hang_up(&tallyline_link::Error::Unable(problem.detail)).await;
        }
        _ => {}
    }
}

async fn converse(
    requests: &mut Receiver,
    frontend: &Frontend,
    answers: &mut Answers<'_>,
    delivers: bool,
) -> Result<(), Hangup> {
    loop {
        let request = requests.next().await?;
        if !delivers && matches!(request, ToArchive::Confirmed { .. } | ToArchive::Parcels(_)) {
            return Err(Hangup::NoDeliveryNode);
        }
        timeout(REQUEST_TIMEOUT, answer(request, frontend, answers)).await??;
    }
}

async fn answer(request: ToArchive, frontend: &Frontend, answers: &mut Answers<'_>) -> Result<(), Hangup> {
    let answer = match request {
        _ if let Some(validator) = request.asks_for_vote_of() => FromArchive::NewestVote(
            frontend.read(Pool::Status, |held| newest_vote(held, validator)).await?.held().map(Box::new),
        ),
        ToArchive::NewestSeal(validator) => {
            FromArchive::NewestSeal(frontend.store.newest_seal(validator)?.map(Box::new))
        }
        ToArchive::Heads => FromArchive::Heads(frontend.store.summary.read().heads()),
        ToArchive::Records(validator, from) => FromArchive::Records(
            frontend.read(Pool::Bulk, |held| records(held, &frontend.stalls, validator, from)).await?.held(),
        ),
        ToArchive::RecordsSince(validator, time) => FromArchive::Records(
            frontend
                .read(Pool::Bulk, move |held| {
                    held.records(validator, held.sequence_before(validator, time)?, usize::MAX)
                })
                .await?
                .held(),
        ),
        ToArchive::Receipts(ids) => {
            let mut receipts = Receipts::default();
            for ids in ids.chunks(IDS_PER_READ) {
                frontend.read_votes(Pool::Bulk, |context| receipts.add(context, ids)).await?.held();
            }
            receipts.into_answer()
        }
        ToArchive::Imported(cursor) => {
            let cursor = cursor.parse().unwrap_or_default();
            frontend.read_votes(Pool::Bulk, |context| context.imported(cursor)).await?.held()
        }
        ToArchive::End => FromArchive::End(frontend.store.newest_cursor().to_string()),
        ToArchive::Branches(validator, cursor) => frontend
            .read(Pool::Bulk, |held| held.branches(validator, cursor.parse().unwrap_or_default()))
            .await?
            .held(),
        ToArchive::Deaths(ids) => {
            let ids = &ids[..ids.len().min(wire::MAX_RECEIPT_REQUESTS)];
            FromArchive::Deaths(
                Default::default(),
                frontend.query(Pool::Bulk, |context| context.deaths(ids)).await?.held(),
            )
        }
        ToArchive::Confirmed { cursor, since } => {
            frontend.read(Pool::Delivery, |held| held.all_confirmed(cursor.parse().ok(), since)).await?.held()
        }
        ToArchive::Parcels(ids) => {
            let ids = &ids[..ids.len().min(wire::MAX_RECEIPT_REQUESTS)];
            FromArchive::Parcels(
                frontend.read_votes(Pool::Delivery, |context| context.parcels(ids, |_| true)).await?.held().0,
            )
        }
        ToArchive::FirstHeld(from) => FromArchive::FirstHeld(
            frontend
                .read(Pool::Bulk, |held| {
                    let logs = held.network.validators().zip(from);
                    logs.map(|((validator, _), from)| first_held(held, &frontend.stalls, validator, from))
                        .collect()
                })
                .await?
                .held(),
        ),
        ToArchive::Bodies(roots) => return send_bodies(&roots, frontend, answers).await,
    };
    answers.feed(answers.frame(answer)?).await?;
    Ok(answers.sender.flush().await?)
}

/// Whoever asks may have the bundle for which a salvage keeps a record waiting.
fn records(
    store: &Store,
    stalls: &[Stall],
    validator: ValidatorIndex,
    from: Sequence,
) -> crate::error::Result<Vec<Record>> {
    let mut records = store.records(validator, from, usize::MAX)?;
    if records.is_empty() {
        let mut waiting = Stall::incomplete_from(stalls, validator, from);
        records.extend(waiting.find(|record| record.seal.header.sequence == from).cloned());
    }
    Ok(records)
}

/// Whoever asks may skip all that lies before the answer, so it counts what a salvage has yet to copy, and records whose
/// bundles are damaged or missing here. It leaves out only records that are damaged themselves.
fn first_held(
    store: &Store,
    stalls: &[Stall],
    validator: ValidatorIndex,
    from: Sequence,
) -> crate::error::Result<Option<Sequence>> {
    let uncopied = from.max(store.summary.read().validators[validator.as_usize()].next());
    let runs = stalls.iter().filter(|stall| stall.validator == validator).flat_map(|stall| &stall.whole);
    let waiting = runs.filter(|run| uncopied < run.end).map(|run| run.start.max(uncopied));
    let incomplete = Stall::incomplete_from(stalls, validator, uncopied).map(|it| it.seal.header.sequence);
    Ok(waiting.chain(incomplete).chain(store.first_whole(validator, from)?).min())
}

async fn send_bodies(
    roots: &[BundleRoot],
    frontend: &Frontend,
    answers: &mut Answers<'_>,
) -> Result<(), Hangup> {
    for roots in roots.chunks(BODIES_PER_READ).map(<[_]>::to_vec) {
        let read = frontend.read(Pool::Bulk, |held| {
            let mut frames = Vec::new();
            for root in roots {
                let body = match held.body(&root) {
                    // Answer that this body is missing. Hanging up would withhold the other bodies too, and would look like being
                    // away.
                    Err(Error::DamagedJournal(_)) => None,
                    read => read?,
                };
                let notices = if body.is_none() { held.losses(&root)? } else { Vec::new() };
                frames.extend(
                    notices.into_iter().map(|notice| answers.frame(FromArchive::Lost(Box::new(notice)))),
                );
                frames.push(answers.frame(FromArchive::Body(root, body)));
            }
            Ok(frames)
        });
        let frames: Vec<_> = read.await?.held();
        for frame in frames {
            answers.feed(frame?).await?;
        }
    }
    Ok(answers.sender.flush().await?)
}
