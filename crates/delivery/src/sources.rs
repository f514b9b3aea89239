//! Keeps a link to each gateway and archive that the network lists, as amendments add and remove them.

use tallyline_protocol::{NodeRole, ServiceInfo};
use tallyline_service::amendments::Amendments;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::intake::Intake;
use crate::{archives, gateways};

/// Gateways are dealt out among the `hearing` threads, and archives are followed on this one.
pub(crate) async fn follow(amendments: Amendments, hearing: Vec<(Handle, Intake)>, intake: Intake) {
    let mut hearing = hearing.iter().cycle();
    let (mut changes, mut followed) =
        (amendments.watch(), Vec::<((NodeRole, u32, ServiceInfo), JoinHandle<()>)>::new());
    loop {
        let network = changes.borrow_and_update().clone();
        let gateways = network.file().gateways.iter().map(|it| (NodeRole::Gateway, 0, it.clone()));
        let archives =
            (0..).zip(&network.file().archives).map(|(rank, it)| (NodeRole::Archive, rank, it.clone()));
        let mut wanted = Vec::from_iter(gateways.chain(archives));
        followed.extract_if(.., |(source, _)| !wanted.contains(source)).for_each(|(_, task)| task.abort());
        wanted.retain(|source| followed.iter().all(|(other, _)| other != source));
        for source in wanted {
            let task = match source.clone() {
                (NodeRole::Gateway, _, gateway) => {
                    let (thread, intake) = hearing.next().expect("there is a thread");
                    thread.spawn(gateways::follow(intake.clone(), gateway))
                }
                (_, rank, archive) => tokio::spawn(archives::follow(intake.clone(), archive, rank)),
            };
            followed.push((source, task));
        }
        changes.changed().await.expect("`amendments` has the sender");
    }
}
