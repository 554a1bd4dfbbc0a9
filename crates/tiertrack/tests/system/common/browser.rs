//! A real Chromium with one tab, driven over the DevTools pipe: JSON messages, each ended by a zero byte.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{ChildStdin, ChildStdout, Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{Group, outside, until};

pub struct Browser {
    /// Exceptions, and anything that the page's security policy blocked.
    pub errors: Vec<String>,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
    session: Option<Value>,
    process: Group,
    _profile: TempDir,
}

impl Browser {
    pub fn start() -> Self {
        let profile = tempfile::tempdir().unwrap();
        // Chromium wants the pipe as descriptors 3 and 4. Its sandbox cannot start as root, as in a container.
        let mut command = Command::new("sh");
        command
            .args(["-c", r#"exec "$0" "$@" 3<&0 4>&1 >/dev/null 2>&1"#])
            .arg(outside(&["chromium", "chromium-browser"]).get_program())
            .args(["--headless", "--no-sandbox", "--remote-debugging-pipe", "--window-size=1600,1000"])
            .args(["--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"])
            .arg(format!("--user-data-dir={}", profile.path().display()));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0).spawn().unwrap();
        let (input, output) = (child.stdin.take().unwrap(), BufReader::new(child.stdout.take().unwrap()));
        let mut browser =
            Self { errors: Vec::new(), input, output, session: None, process: Group::adopt(child), _profile: profile };
        let tab = browser.call("Target.createTarget", json!({"url": "about:blank"}))["targetId"].take();
        let attached = browser.call("Target.attachToTarget", json!({"targetId": tab, "flatten": true}));
        browser.session = Some(attached["sessionId"].clone());
        browser.call("Runtime.enable", json!({}));
        browser.call("Log.enable", json!({}));
        browser
    }

    pub fn open(&mut self, url: &str) {
        self.call("Page.navigate", json!({"url": url}));
    }

    /// If it gives a promise, that is waited for.
    pub fn evaluate(&mut self, expression: &str) -> Value {
        let request = json!({"expression": expression, "returnByValue": true, "awaitPromise": true});
        self.call("Runtime.evaluate", request)["result"]["value"].take()
    }

    /// The text of each element that matches, with its spaces evened out.
    pub fn texts(&mut self, selector: &str) -> Vec<String> {
        let script = format!(
            r"[...document.querySelectorAll({selector:?})].map(it => it.innerText.replace(/\s+/g, ' ').trim())"
        );
        serde_json::from_value(self.evaluate(&script)).unwrap_or_default()
    }

    /// Waits for an element that matches and holds `text`.
    #[track_caller]
    pub fn see(&mut self, selector: &str, text: &str) {
        until(&format!("{selector} says {text:?}"), || self.texts(selector).iter().any(|it| it.contains(text)));
    }

    /// Waits for a field to hold just `text`.
    #[track_caller]
    pub fn see_value(&mut self, selector: &str, text: &str) {
        let script = format!("document.querySelector({selector:?}).value");
        until(&format!("{selector} holds {text:?}"), || self.evaluate(&script) == text);
    }

    #[track_caller]
    pub fn see_none(&mut self, selector: &str) {
        until(&format!("there is no {selector}"), || self.texts(selector).is_empty());
    }

    #[track_caller]
    pub fn click(&mut self, selector: &str, text: &str) {
        let all = format!("[...document.querySelectorAll({selector:?})]");
        let script = format!("{all}.find(it => it.innerText.includes({text:?}) && !it.disabled).click(), true");
        until(&format!("{selector} with {text:?} can be clicked"), || self.evaluate(&script) == true);
    }

    /// Replaces what is in a field, as typing would.
    #[track_caller]
    pub fn fill(&mut self, selector: &str, text: &str) {
        let select =
            format!("{{ const it = document.querySelector({selector:?}); it.focus(); it.select(); !it.readOnly }}");
        until(&format!("{selector} can be typed in"), || self.evaluate(&select) == true);
        self.call("Input.insertText", json!({"text": text}));
    }

    /// Makes the window as large as a screen of this many CSS pixels.
    pub fn resize(&mut self, width: u32, height: u32) {
        let metrics = json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 700});
        self.call("Emulation.setDeviceMetricsOverride", metrics);
        self.await_frames();
    }

    /// One for the layout, and one for the charts, which follow their boxes.
    fn await_frames(&mut self) {
        self.evaluate("new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done)))");
    }

    /// [`Browser::check_layout`] on a phone, and then on a desktop.
    #[track_caller]
    pub fn check_layouts(&mut self, name: &str) {
        for (screen, width, height) in [("phone", 360, 740), ("desktop", 1440, 900)] {
            self.resize(width, height);
            self.check_layout(&format!("{screen}-{name}"));
        }
    }

    /// Asserts that nothing lies beyond the window's sides, and keeps a picture if `TIERTRACK_SCREENSHOTS` names a folder.
    #[track_caller]
    pub fn check_layout(&mut self, name: &str) {
        self.await_frames();
        if let Some(folder) = std::env::var_os("TIERTRACK_SCREENSHOTS") {
            let picture = self.call("Page.captureScreenshot", json!({}))["data"].take();
            let bytes = BASE64_STANDARD.decode(picture.as_str().unwrap()).unwrap();
            std::fs::write(std::path::Path::new(&folder).join(format!("{name}.png")), bytes).unwrap();
        }
        let beyond = "[...document.querySelectorAll('.top a, .top button, .card, main button')]\
                      .filter(it => it.getBoundingClientRect().right > document.documentElement.clientWidth).map(it => it.innerText)";
        assert_eq!(self.evaluate(beyond), json!([]), "{name}");
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        let mut request = json!({"id": 1, "method": method, "params": params});
        if let Some(session) = &self.session {
            request["sessionId"] = session.clone();
        }
        write!(self.input, "{request}\0").unwrap();
        loop {
            let mut bytes = Vec::new();
            self.output.read_until(0, &mut bytes).unwrap();
            assert_eq!(bytes.pop(), Some(0), "Chromium has ended");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            if message["id"] == 1 {
                return message["result"].take();
            }
            if message["method"] == "Runtime.exceptionThrown" || message["params"]["entry"]["source"] == "security" {
                self.errors.push(message["params"].to_string());
            }
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("The page threw {:#?}", self.errors);
            // A second panic would hide the first.
            if self.process.0.try_wait().is_ok_and(|ended| ended.is_none()) {
                eprintln!("It shows {:?}", self.texts("body"));
            }
        }
    }
}
