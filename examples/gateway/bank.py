"""A client of `nerova gateway` that needs only Python's standard library."""

import http.client
import json
import time
import urllib.error
import urllib.parse
import urllib.request
from xml.etree import ElementTree

REQUEST_TIMEOUT_SECONDS = 90
REPEAT_DELAY_SECONDS = 0.5


class GatewayError(Exception):
    """The gateway has refused a request, and a repetition cannot help."""


class Bank:
    """Calls a gateway, and keeps the cursor of its event feed."""

    def __init__(self, url, token):
        self.url = url
        self.token = token
        self.cursor = None

    def send_once(self, path, body):
        """Returns the answer, or None if the request must be repeated. A body of bytes is an ISO 20022 message."""
        is_message = isinstance(body, bytes)
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/xml" if is_message else "application/json"}
        data = body if is_message or body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, headers)
        try:
            try:
                response = urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS)
            except urllib.error.HTTPError as error:
                response = error
            with response:
                if response.status in (202, 429) or response.status >= 500:
                    return None
                if response.headers.get_content_type() == "application/xml":
                    return ElementTree.fromstring(response.read())
                answer = json.load(response)
        except (OSError, http.client.HTTPException):
            return None
        if "error" in answer:
            raise GatewayError(f"{answer['error']['code']}: {answer['error']['message']}")
        return answer

    def send(self, path, body=None):
        """Repeats a request until its outcome is known. The payment ID makes that safe, at any copy of the gateway."""
        while (answer := self.send_once(path, body)) is None:
            time.sleep(REPEAT_DELAY_SECONDS)
        return answer

    def write(self, path, **body):
        """Returns the outcome of a write."""
        return self.send(path, body)

    def read(self, path, **query):
        return self.send(f"{path}?{urllib.parse.urlencode(query)}")

    def start_feed(self):
        self.cursor = self.read("/v1/events", cursor="latest", wait_ms=0)["next_cursor"]

    def read_events(self):
        """Returns the next events. A real bank stores the cursor in the database transaction that books them."""
        page = self.read("/v1/events", cursor=self.cursor)
        self.cursor = page["next_cursor"]
        return page["events"]
