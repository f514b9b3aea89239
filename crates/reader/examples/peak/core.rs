//! The reader's decisions alone, fed encoded frames in virtual time.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Timestamp, ValidatorIndex, wire};
use tallyline_reader::{Core, Options};

use crate::archive::Archive;
use crate::figures::Figures;
use crate::network::{Frame, MARGIN, Model, START};
use crate::scenario::{PAUSE, Scenario, Trouble};

const TURN: Duration = Duration::from_millis(2);

fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is positive")
}

pub fn run(scenario: Scenario, length: Duration) -> Figures {
    let sample = Sample::new(1, scenario.validators.into()).with_archives(1);
    let mut now = Sample::EPOCH;
    let mut core = Core::new(Arc::new(sample.network.clone()), &Options::default(), now);
    sample.network.validators().for_each(|(validator, _)| core.follower.handle_connected(validator, now));
    core.follower.set_archive_link(0, true);
    let mut archive = Archive::default();
    let mut model = Model::new(sample, scenario, length);
    let mut figures = Figures::new(length);
    let mut turn = Duration::ZERO;
    while now < START + length + MARGIN {
        now = now + TURN.max(std::mem::take(&mut turn).mul_f64(scenario.slowdown));
        figures.sample_lag(now);
        if scenario.has(Trouble::Paused) && PAUSE.contains(&now.since(START)) {
            continue;
        }
        let started = cpu_time();
        for Frame { validator, bytes, .. } in model.advance(now) {
            receive(&mut core, &mut figures, validator, &bytes, now);
        }
        for validator in (0..scenario.validators).map(ValidatorIndex) {
            model.stream(validator, now, |bytes| {
                let has_room = core.follower.wants_records(validator);
                has_room.then(|| receive(&mut core, &mut figures, validator, bytes, now)).is_some()
            });
        }
        while let Some(frame) = archive.poll(now) {
            figures.bytes += frame.len() as u64 + 4;
            core.follower.handle_archive_message(0, wire::decode(&frame).expect("we encoded it"), now);
        }
        core.handle_timeout(now);
        std::iter::from_fn(|| core.view.poll_event()).for_each(|event| figures.count(&event, now));
        turn = cpu_time() - started;
        figures.cpu += turn;
        figures.longest_turn = figures.longest_turn.max((turn, now.since(START)));
        while let Some((validator, message)) = core.follower.poll_transmit() {
            model.handle(validator, message, now);
        }
        while let Some((_, question)) = core.follower.poll_archive_transmit() {
            archive.handle(&model, question, now);
        }
    }
    figures.serial_cpu = figures.cpu;
    figures.finish()
}

fn receive(core: &mut Core, figures: &mut Figures, validator: ValidatorIndex, frame: &[u8], now: Timestamp) {
    figures.bytes += frame.len() as u64 + 4;
    core.follower.handle_message(validator, wire::decode(frame).expect("we encoded it"), now);
}
