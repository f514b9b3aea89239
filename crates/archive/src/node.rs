//! The process: one thread follows, one writes, and the runtime serves. If any part fails, all stop.

use std::sync::Arc;

use tallyline_link::{Guests, Listener};
use tallyline_service::http::Server;
use tallyline_service::{NodeKeys, Shutdown, load_network};
use tallyline_store::RealDisk;
use tokio::sync::{mpsc, oneshot};

use crate::desk::Desk;
use crate::error::Result;
use crate::follow::Following;
use crate::vitals::Vitals;
use crate::writer::Writer;
use crate::{Config, http, links};

/// The threads that the runtime should have for serving. Following and writing bring their own.
pub const THREADS: usize = 2;

/// A batch is a few milliseconds of the logs, or tens of megabytes while catching up.
const QUEUED_BATCHES: usize = 4;
const QUEUED_RESENDS: usize = 128;

/// Runs an archive until `shutdown`. The runtime must be of the multi-threaded kind.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<()> {
    let network = Arc::new(load_network(&config.network)?);
    let identity = NodeKeys::load(&config.keys)?.link;
    let server = Server::bind(config.http).await?;
    // A starting validator must get through to ask for its newest seal, and so must an archive that is refilling.
    let validators = network.validators().map(|(_, validator)| validator.link_key);
    let listed = validators.chain(network.file().archives.iter().map(|it| it.link_key)).collect();
    let guests = Guests { listed, strangers: links::MAX_STRANGERS };
    let listener = Listener::bind_for(guests, config.listen, &identity, links::MAX_REQUEST_BYTES).await?;
    let (stop, vitals) = (shutdown.child(), Arc::new(Vitals::new(&network)));

    let disk = Arc::new(RealDisk::open(config.data.join("journal"))?);
    let open = move || Writer::open(network, disk, &config.data.join("index"), config.tuning);
    let writer = on_thread("replay", open).await?;
    let ((inputs, inbox), (resends, resent)) =
        (std::sync::mpsc::sync_channel(QUEUED_BATCHES), mpsc::channel(QUEUED_RESENDS));
    let desk = Desk::new(writer.holdings.clone(), vitals.clone(), inputs.clone());

    let following = on_thread("follow", {
        let (holdings, vitals, stop) = (writer.holdings.clone(), vitals.clone(), stop.clone());
        let follow = async move {
            Following::start(holdings, vitals, &identity, config.skip_lost_history, (inputs, resent))
                .run()
                .await
        };
        move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(stop.until(follow)).unwrap_or(Ok(()))
        }
    });
    let writing = on_thread("write", {
        let stop = stop.clone();
        move || writer.run(&inbox, &resends, &vitals, &stop)
    });
    let serving = async { Ok(server.serve(http::routes(desk.clone()), stop.clone()).await?) };
    let (followed, written, served, _) = tokio::join!(
        then_stop(following, &stop),
        then_stop(writing, &stop),
        then_stop(serving, &stop),
        stop.until(links::serve(listener, desk.clone())),
    );
    written.and(followed).and(served)
}

async fn on_thread<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (done, result) = oneshot::channel();
    std::thread::Builder::new().name(name.to_owned()).spawn(move || _ = done.send(work()))?;
    result.await.expect("a broken invariant stops the process")
}

async fn then_stop(part: impl Future<Output = Result<()>>, stop: &Shutdown) -> Result<()> {
    let result = part.await;
    stop.trigger();
    result
}
