//! Ending quietly when whoever reads the output, such as `head`, has had enough.
//!
//! Rust ignores SIGPIPE, and a program with sockets must leave it so. A closed pipe therefore shows as a panic in `println!`,
//! or as an error inside whichever library was writing. Both are recognised here, so no command has to.

use std::io;
use std::panic::{self, UnwindSafe};
use std::process::ExitCode;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

/// What a shell reports of a program that SIGPIPE has ended.
const STATUS: u8 = 141;

/// Runs the program, and prints its error unless that only says that nobody is reading.
pub fn run(program: impl FnOnce() -> anyhow::Result<()> + UnwindSafe) -> ExitCode {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !panic.payload_as_str().is_some_and(is_of_output) {
            report(panic);
        }
    }));
    match panic::catch_unwind(program).map(|outcome| outcome.map_err(|error| format!("{error:#}"))) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(error)) if is_of_output(&error) => STATUS.into(),
        Ok(Err(error)) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
        Err(panic) if panic.downcast_ref::<String>().is_some_and(|it| is_of_output(it)) => STATUS.into(),
        Err(panic) => panic::resume_unwind(panic),
    }
}

/// A socket can break in the same words, and that must be told. So the kernel is asked whether the reader has gone.
fn is_of_output(message: &str) -> bool {
    let (out, err) = (io::stdout(), io::stderr());
    let mut streams = [PollFd::new(&out, PollFlags::empty()), PollFd::new(&err, PollFlags::empty())];
    message.contains(&io::Error::from(Errno::PIPE).to_string())
        && poll(&mut streams, Some(&Timespec::default())).is_ok_and(|closed| closed > 0)
}
