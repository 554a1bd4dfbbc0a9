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
    _process: Group,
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
            Self { errors: Vec::new(), input, output, session: None, _process: Group::adopt(child), _profile: profile };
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

    pub fn evaluate(&mut self, expression: &str) -> Value {
        self.call("Runtime.evaluate", json!({"expression": expression, "returnByValue": true}))["result"]["value"]
            .take()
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

    #[track_caller]
    pub fn see_none(&mut self, selector: &str) {
        until(&format!("there is no {selector}"), || self.texts(selector).is_empty());
    }

    #[track_caller]
    pub fn click(&mut self, selector: &str, text: &str) {
        self.see(selector, text);
        self.evaluate(&format!(
            "[...document.querySelectorAll({selector:?})].find(it => it.innerText.includes({text:?})).click()"
        ));
    }

    /// Replaces what is in a field, as typing would.
    #[track_caller]
    pub fn fill(&mut self, selector: &str, text: &str) {
        self.see(selector, "");
        self.evaluate(&format!("{{ const it = document.querySelector({selector:?}); it.focus(); it.select(); }}"));
        self.call("Input.insertText", json!({"text": text}));
    }

    /// Makes the window as large as a screen of this many CSS pixels.
    pub fn resize(&mut self, width: u32, height: u32) {
        let metrics = json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 700});
        self.call("Emulation.setDeviceMetricsOverride", metrics);
    }

    /// Asserts that nothing lies beyond the window's sides, and keeps a picture if `TIERTRACK_SCREENSHOTS` names a folder.
    #[track_caller]
    pub fn check_layout(&mut self, name: &str) {
        std::thread::sleep(std::time::Duration::from_millis(600));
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
        }
    }
}
