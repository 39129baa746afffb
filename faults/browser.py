"""Drives Chromium through its debugging pipe."""

import json
import os
import subprocess
import time
from typing import Any

from lib import PROCESSES, ROOT, Json


class Page:
    def __init__(self, url: str) -> None:
        (theirs, self.out), (ours, their_out) = os.pipe(), os.pipe()
        flags = ["--headless", "--disable-gpu", "--disable-background-networking", "--no-first-run"]
        flags += ["--no-sandbox"] * (os.geteuid() == 0)
        flags += [f"--user-data-dir={ROOT}/browser{len(PROCESSES)}", "--remote-debugging-pipe"]
        command = ["bash", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "-", *flags]
        PROCESSES.append(subprocess.Popen(command, stdin=theirs, stdout=their_out))
        self.into, self.buffer, self.count, self.session = ours, b"", 0, {}
        target = self.send("Target.createTarget", url=url)
        self.session = self.send("Target.attachToTarget", flatten=True, **target)

    def send(self, method: str, **params: Any) -> Json:
        self.count += 1
        os.write(
            self.out,
            json.dumps({"id": self.count, "method": method, "params": params, **self.session}).encode() + b"\0",
        )
        while True:
            while b"\0" not in self.buffer:
                self.buffer += os.read(self.into, 1 << 16)
            line, self.buffer = self.buffer.split(b"\0", 1)
            if (answer := json.loads(line)).get("id") == self.count:
                return dict(answer.get("result", {}))

    def run(self, script: str) -> Any:
        return self.send("Runtime.evaluate", expression=script, returnByValue=True).get("result", {}).get("value")

    def wait(self, script: str, seconds: float = 60) -> Any:
        end = time.time() + seconds
        while not (found := self.run(script)):
            if time.time() > end:
                raise TimeoutError(script + ": " + self.text("body"))
            time.sleep(0.05)
        return found

    def text(self, selector: str) -> str:
        return str(self.run(f"document.querySelector({selector!r}).innerText"))

    def shows(self, selector: str, text: str, seconds: float = 60) -> None:
        self.wait(f"document.querySelector({selector!r}).innerText.includes({text!r})", seconds)

    def press(self, selector: str, label: str = "") -> None:
        test = f"b => b.checkVisibility() && b.innerText.includes({label!r})"
        found = f"[...document.querySelectorAll({selector!r})].find({test})"
        self.wait(f"(b => b && (b.click(), true))({found})")

    def type(self, **values: str) -> None:
        for name, value in values.items():
            field = f"document.getElementById({name.replace('_', '-')!r})"
            self.wait(
                f"(f => f && (f.value = {value!r}, f.dispatchEvent(new Event('input', {{bubbles: true}}))))({field})"
            )

    def sign_in(self, key: str) -> None:
        self.wait("!document.getElementById('sign-in').hidden")
        self.type(key=key)
        self.press("#sign-in button")
        self.wait("document.getElementById('caller').innerText")

    def change(self, button: str, target: str, relation: str, subject: str) -> None:
        self.type(object=target, relation=relation, subject=subject)
        self.press("#" + button)
        self.press("#confirm-yes")
