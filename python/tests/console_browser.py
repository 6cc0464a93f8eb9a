"""Reads and drives the web console's pages."""

import os
import shutil
from contextlib import contextmanager

import pytest
from local_cluster import wait_until
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys


@contextmanager
def start_browser():
    if not (driver_file := shutil.which("chromedriver")):
        pytest.skip("chromedriver is not on PATH")
    options = webdriver.ChromeOptions()
    # A test cluster has its own certificate authority.
    options.accept_insecure_certs = True
    for flag in [
        "headless",
        "window-size=1400,1100",
        "disable-gpu",
        "disable-quic",
        "disable-background-networking",
        "disable-component-update",
        "disable-sync",
        "disable-dev-shm-usage",
    ]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(options, webdriver.ChromeService(driver_file)) as driver:
        driver.implicitly_wait(60)
        yield driver


def sign_in(browser, url):
    """Opens the `url` that `fenceline console` prints, and returns a function that opens a page."""
    browser.get("about:blank")
    browser.get(url)
    wait_for_text(browser, "h2", "Runs")
    return lambda page: browser.get(f"{url.partition('#')[0]}#/{page}")


def get_texts(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)"
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, expected):
    wait_until(lambda: any(expected in text for text in get_texts(browser, selector)))


def enter_text(browser, name, text):
    field = browser.find_element(By.NAME, name)
    field.send_keys(Keys.BACKSPACE * len(field.get_property("value")), text, Keys.ENTER)


def get_value(browser, name):
    return browser.find_element(By.NAME, name).get_property("value")


def list_instruments(browser):
    return [
        option.get_property("value")
        for option in browser.find_elements(By.CSS_SELECTOR, "datalist option")
    ]
