//! Stands in for the validators of a planned network, so that gateways can be measured at full size on one machine.
//!
//! Each signs a yes for every bundle, with no check, log or witness, and answers after 20, 40 or 80 ms.
//! Its arguments are the folder that `tallyline-lab plan` made, and which of those three sites it is. `bench/gateways.sh` runs it.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use tallyline_devnet::Devnet;
use tallyline_link::{Link, Listener};
use tallyline_protocol::wire::{Answer, FromValidator, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Sequence, Stamp, Timestamp, Vote};
use tallyline_service::NodeKeys;
use tallyline_stand_in::Signer;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

const ROUND_TRIPS_MS: [u64; 3] = [20, 40, 80];

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let devnet = Devnet::open(arguments.next().context("name the network's folder")?)?;
    let site: usize = arguments.next().context("name the site: 0, 1 or 2")?.parse()?;
    let round_trip = Duration::from_millis(*ROUND_TRIPS_MS.get(site).context("there are three sites")?);
    for (index, info) in devnet.network().validators().skip(site).step_by(ROUND_TRIPS_MS.len()) {
        let keys = NodeKeys::load(devnet.dir().join(format!("keys/validator-{index}.key")))?;
        let listener = Listener::bind(info.address.parse()?, &keys.link, MAX_FRAME_BYTES).await?;
        let signer = Arc::new(Signer { network: devnet.network().clone(), index, key: keys.signing });
        tokio::spawn(async move {
            loop {
                tokio::spawn(serve(listener.accept().await, signer.clone(), round_trip));
            }
        });
    }
    std::future::pending().await
}

async fn serve(link: Link, signer: Arc<Signer>, round_trip: Duration) -> Result<()> {
    let ((mut requests, mut sender), (answers, mut delayed)) = (link.split(), mpsc::unbounded_channel());
    let read = async {
        loop {
            let answer = match requests.next().await? {
                ToValidator::Greeting(_) => FromValidator::Welcome { first: Sequence(0), next: Sequence(0) },
                ToValidator::GetPlaces(wanted) => FromValidator::Places(wanted.bundle, Vec::new()),
                ToValidator::Submit(bundle, _) => {
                    let now = Timestamp::ZERO + UNIX_EPOCH.elapsed()?;
                    let seal = (signer.index, Sequence(now.0), now);
                    let vote = Some(Vote::sign(&signer.network, &signer.key, seal, &Stamp::all(bundle)));
                    FromValidator::Answer(Box::new(Answer {
                        bundle,
                        vote,
                        earlier: Vec::new(),
                        refusals: Vec::new(),
                    }))
                }
                _ => continue,
            };
            answers.send((Instant::now() + round_trip, answer))?;
        }
    };
    let write = async {
        while let Some((due, answer)) = delayed.recv().await {
            sleep_until(due).await;
            sender.send(&answer).await?;
        }
        Ok(())
    };
    tokio::select! { ended = read => ended, ended = write => ended }
}
