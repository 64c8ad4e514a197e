"""Makes the rows of schema.sql. They are synthetic and model-made, and a name that a real site has is a coincidence.

Sites are numbered by size, which follows Zipf's law, and there is one for every ten pages. Hosts and URLs depend only on
their numbers, so questions can name them at any size and seed. A salt respells them, and so gives a fresh draw of the hash.
It spares the hosts in NAMED and their FIRST_PATHS.
"""
import hashlib
import json
import math
from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta, timezone
from functools import lru_cache
from random import Random
from typing import TypeVar

T = TypeVar("T")
Row = tuple[object, ...]

# host is last, so that it can be left off where the table computes it.
COLUMNS = {
    "pages": "url domain tld https fetched_at first_seen status mime lang title bytes words fetch_ms digest redirect_to noindex "
             "country asn cms technologies impressions clicks headers vitals host".split(),
    "links": "src target anchor rel".split(),
    "requests": "page seq request_host path type status protocol bytes time_ms".split(),
}
END = datetime(2026, 7, 1, tzinfo=timezone.utc)
NAMED = {1: "en.openpedia.org", 3: "www.dailyledger.com", 12: "shop.kitebarn.com", 150: "docs.ferrodb.io", 2000: "www.baeckerei-lind.de"}
FIRST_PATHS = ["/", "/about", "/contact", "/privacy"]
SYLLABLES = "al be co da el fi go ha in jo ka lu me no or pa qui ra so te ul vi wa xe yo za".split()
TLDS = (["com"] * 44 + ["org", "de"] * 6 + ["net", "ru"] * 4 + ["uk", "jp", "fr"] * 3 + ["it", "br", "nl", "pl", "cn", "io", "es"] * 2
        + "edu gov info xyz au ca in cz se ch kr vn is".split())
PLATFORMS = ["blogharbor.com", "sitenest.net", "codepages.io", "storefrontly.com"]
LANGUAGES = {"de": "de", "ru": "ru", "jp": "ja", "es": "es", "fr": "fr", "cn": "zh", "it": "it", "br": "pt", "nl": "nl", "pl": "pl",
             "cz": "cs", "se": "sv", "ch": "de", "kr": "ko", "vn": "vi", "is": "is"}
OTHER_LANGUAGES = list(LANGUAGES.values()) + "tr id ar fa uk el he th hi fi sw cy eu yo".split()
WORDS = ("best new guide review free online home how top world city music health travel recipe school game price video data garden "
         "football history market energy climate python camera wedding insurance election coffee bicycle museum loan casino vaccine "
         "bitcoin chess volcano").split()
SECTIONS = "blog news products category wiki tag forum docs events user jobs archive".split()
SERVERS = ["nginx", "cloudflare", "Apache", "nginx/1.24.0", "LiteSpeed", "Apache/2.4.58", "Microsoft-IIS/10.0", "nginx/1.18.0",
           "openresty", "Apache/2.2.15", "Caddy"]
TECHNOLOGIES = {"jQuery": .65, "Analytics": .5, "Bootstrap": .25, "Font Awesome": .3, "React": .09, "Vue": .04, "Consent banner": .18,
                "Captcha": .12, "Ads": .14, "Lodash": .07, "Angular": .015, "Svelte": .004}
THIRD_PARTIES = ["tags.metricly.com", "fonts.typewell.com", "cdn.libhost.net", "ads.bidstream.net", "pixel.friendfeedr.com"]
# A request's type, its usual bytes and its extensions.
ASSETS = ([("image", 14000, ["jpg", "png", "webp", "gif", "svg", "avif"])] * 7 + [("script", 11000, ["js"])] * 6
          + [("css", 5000, ["css"]), ("xhr", 700, ["json"])] * 2 + [("font", 22000, ["woff2", "woff2", "woff", "ttf"])])


def skewed(random: Random, values: Sequence[T]) -> T:
    """Earlier values are more common."""
    return values[int(len(values) * random.random() ** 2.5)]


def zipf(random: Random, count: int) -> int:
    return int((count + 1) ** random.random())


def scramble(text: str) -> int:
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest(), "big")


@lru_cache(maxsize=500_000)
def host_of(site: int, salt: int) -> str:
    if site in NAMED:
        return NAMED[site]
    name, rest, bits = "", site + 26 * 26, scramble(str(site))
    while rest:
        rest, digit = divmod(rest, 26)
        name += SYLLABLES[(digit + salt) % 26]
    if site > 500 and bits % 11 == 0:
        return f"{name}.{PLATFORMS[max(0, bits % 7 - 3)]}"
    prefix = (["www."] * 4 + [""] * 10 + ["blog.", "shop.", "m."])[bits % 17]
    return f"{prefix}{name}.{TLDS[bits % len(TLDS)]}"


@lru_cache(maxsize=200_000)
def url_of(site: int, page: int, salt: int) -> str:
    if page < len(FIRST_PATHS):
        return host_of(site, salt) + FIRST_PATHS[page]
    bits = scramble(f"{site}/{page}")
    page += salt
    section = SECTIONS[int(len(SECTIONS) * (bits % 1009 / 1009) ** 2)]
    word, kind = WORDS[int(len(WORDS) * (bits % 1013 / 1013) ** 2)], bits % 100
    if kind < 45:
        path = f"{section}/{word}-{page}"
    elif kind < 60:
        path = f"{section}/{word}/{page}/"
    elif kind < 72:
        path = f"{2025 - int(16 * (bits % 1019 / 1019) ** 2)}/{1 + (bits >> 20) % 12:02}/{word}-{page}.html"
    elif kind < 80:
        path = f"index.php?id={page}" + (f"&sid={bits >> 40:x}" if site % 9 == 0 else "")
    elif kind < 88:
        path = f"{section}?page={page}" + ("&sort=price" if kind < 83 else "")
    elif kind < 91:
        path = f"{section}/{page}?utm_source={['newsletter', 'social', 'feed', 'partner'][max(0, bits % 7 - 3)]}&utm_campaign={word}"
    elif kind < 94:
        path = f"search?q={word}%20{page}"
    else:
        path = f"files/{word}_{page}.{'pdf' if kind < 98 else 'jpg' if kind < 99 else 'xml'}"
    return f"{host_of(site, salt)}/{path}"


class Crawl:
    def __init__(self, pages: int, seed: int, salt: int) -> None:
        self.seed, self.salt = seed, salt
        self.sites = max(1, pages // 10)
        self.scale = pages / math.fsum(1 / (site + 5) for site in range(1, self.sites + 1))

    def size(self, site: int) -> int:
        return max(1, round(self.scale / (site + 5)))

    def batches(self) -> Iterator[range]:
        """Runs of sites with about 25,000 pages each."""
        first, pages = 1, 0
        for site in range(1, self.sites + 1):
            pages += self.size(site)
            if pages >= 25_000 or site == self.sites:
                yield range(first, site + 1)
                first, pages = site + 1, 0

    def copy_text(self, columns: dict[str, list[str]], sites: range) -> dict[str, str]:
        """Each table's rows in COPY's text format. No value needs an escape."""
        lines: dict[str, list[str]] = {table: [] for table in columns}
        for number in sites:
            site = Site(self, number)
            for page in range(site.size):
                for table, row in site.rows(page):
                    lines[table].append("\t".join([r"\N" if value is None else str(value) for value in row[:len(columns[table])]]) + "\n")
        return {table: "".join(rows) for table, rows in lines.items()}


class Site:
    """What a site's pages have in common."""

    def __init__(self, crawl: Crawl, number: int) -> None:
        self.crawl, self.number, self.size, self.host = crawl, number, crawl.size(number), host_of(number, crawl.salt)
        self.random = random = Random(f"{crawl.seed}/{number}")
        draw = random.random
        name, self.tld = self.host.split(".")[-2:]
        self.domain = f"{name}.{self.tld}"
        self.lang = LANGUAGES.get(self.tld) or ("en" if draw() < .75 else skewed(random, OTHER_LANGUAGES))
        self.translated = .4 if draw() < .08 else 0
        self.country = (self.tld.upper() if self.tld in LANGUAGES and draw() < .65
                        else skewed(random, ["US", "US", "DE", "FR", "NL", "GB", None, "SG", "JP", "CA", "IE", "IN", "AU"]))
        self.asn = 64511 + zipf(random, 1000)
        self.cms = skewed(random, ["WordPress"] * 3 + "Shopify Wix Joomla Drupal Squarespace TYPO3 Ghost".split()) if draw() < .55 else None
        self.technologies = "{" + ",".join(f'"{name}"' for name, share in TECHNOLOGIES.items() if draw() < share) + "}"
        self.https = 1 if draw() < .85 else random.choice([0, 0, .7])
        self.errors = 1 if self.size < 200 and number not in NAMED and draw() < .03 else .02 + .5 * draw() ** 14
        self.parked = self.size < 4 and draw() < .07
        self.copies = .01 + .6 * draw() ** 10
        self.bytes, self.ms = random.lognormvariate(10.4, .7), random.lognormvariate(5.6, .6)
        self.popularity = random.lognormvariate(0, 1.2) * self.size ** .25
        self.outward = .05 + .7 * draw() ** 3
        self.age = 3000 * draw() ** (2 if self.size < 10 else .5)
        self.visit = 178 * draw() ** 1.2
        self.headers = {name: skewed(random, values) for name, share, values in [
            ("server", .93, SERVERS),
            ("content-encoding", .85, ["gzip", "br", "br", "zstd"]),
            ("cache-control", .55, ["no-cache", "max-age=0", "max-age=600", "public, max-age=3600", "no-store", "max-age=86400"]),
            ("strict-transport-security", (.5 if self.size > 100 else .25) * self.https, ["max-age=31536000", "max-age=63072000; preload"]),
            ("content-security-policy", .14, ["upgrade-insecure-requests", "script-src 'self' 'unsafe-inline'", "default-src 'self'"]),
            ("x-frame-options", .3, ["SAMEORIGIN", "DENY"]),
            ("x-powered-by", .4 if self.cms else .15, ["PHP/8.2.20", "PHP/7.4.33", "PHP/8.3.9", "ASP.NET", "Express", "PHP/5.6.40"]),
        ] if draw() < share}

    def rows(self, page: int) -> Iterator[tuple[str, Row]]:
        random, draw, spread = self.random, self.random.random, self.random.lognormvariate
        url = url_of(self.number, page, self.crawl.salt)
        days = self.visit + 3 * draw() if draw() < (.8 if self.size < 500 else .05) else 181 * draw() ** 1.2
        fetched = END - timedelta(seconds=1 + int(days * 86400))
        status = (skewed(random, [404, 404, 403, 500, 503, 429, 410]) if draw() < self.errors
                  else skewed(random, [301, 301, 302, 308]) if draw() < .08 else 200)
        mime = {".pdf": "application/pdf", ".jpg": "image/jpeg", ".xml": "application/xml"}.get(url[-4:], "text/html") if status == 200 else None
        html = mime == "text/html"
        size = int(min(1e9, self.bytes * spread(0, .6) if html else spread(12.3, 1.4) if mime else spread(6.5, .8)))
        lang = title = words = vitals = None
        body = f"{self.host} {zipf(random, 20)}" if draw() < self.copies else url
        if html and self.parked:
            lang, title, words, size, body = "en", "This domain is for sale", 40, 2300, f"parked {self.asn % 12}"
        elif html:
            lang = None if draw() < .03 else skewed(random, ["en", "es", "de", "fr", "ja"]) if draw() < self.translated else self.lang
            title = (skewed(random, [None, "Home", "Untitled", "Log in", "Page not found", "Just a moment...", "Index of /"]) if draw() < .09
                     else f"{self.phrase(2 + int(6 * draw() ** 2)).capitalize()} | {self.domain}")
            words = int(size / 70 * spread(0, .8))
        ms = int(min(30000, self.ms * spread(0, .6) * (25 if draw() < .008 else 1) + size / 2000))
        if html and draw() < (.35 if page == 0 else .02):
            requests = list(self.requests(url))
            yield from (("requests", request) for request in requests)
            mobile = draw() < .6
            vitals = json.dumps({"device": "mobile" if mobile else "desktop", "cls": round(.6 * draw() ** 5, 3),
                                 "lcp_ms": int(ms + (700 + 45 * len(requests)) * spread(.35 * mobile, .45)),
                                 "scores": {"accessibility": int(100 - 55 * draw() ** 2), "seo": int(100 - 45 * draw() ** 3)}})
        noindex = html and draw() < (.5 if "?" in url else .02)
        shown = status == 200 and not noindex and draw() < .55
        impressions = int(min(1e9, self.popularity * spread(4 if page == 0 else 1.5, 1.7))) if shown else 0
        headers = self.headers | {"x-cache": "HIT" if ms < self.ms else "MISS"} if self.asn % 4 == 0 else self.headers
        yield "pages", (
            url, self.domain, self.tld, draw() < self.https, fetched, (fetched - timedelta(days=int(self.age * draw() ** 2))).date(),
            status, mime, lang, title, size, words, ms, f"{scramble(body):016x}" if mime else None,
            self.target() if status // 100 == 3 else None, noindex, self.country, self.asn, self.cms if html else None,
            self.technologies if html else "{}", impressions, int(impressions * .2 * draw() ** 4 + draw()) if impressions else 0,
            json.dumps(headers), vitals, self.host)
        if html:
            for target in sorted({self.target() for _ in range(min(500, int(spread(1.2 if page == 0 else .6, 1))))} - {url}):
                anchor = skewed(random, ["Read more", None, "Home", "Next", "click here", "Source"]) if draw() < .4 else self.phrase(2)
                marked = draw() < (.02 if target.startswith(self.host + "/") else .3)
                yield "links", (url, target, anchor, skewed(random, ["nofollow", "noopener", "ugc", "sponsored"]) if marked else None)

    def phrase(self, words: int) -> str:
        return " ".join([skewed(self.random, WORDS) for _ in range(words)])

    def target(self) -> str:
        """Links favour large sites and early pages. Some lead past a site's last crawled page, or to a site that was not crawled."""
        draw = self.random.random
        site = zipf(self.random, 2 * self.crawl.sites) if draw() < self.outward else self.number
        home = draw() < (.12 if site == self.number else .4)
        return url_of(site, 0 if home else int((1.3 * self.crawl.size(site) + 3) * draw() ** 2), self.crawl.salt)

    def requests(self, url: str) -> Iterator[Row]:
        random, draw = self.random, self.random.random
        for seq in range(1, 2 + min(400, int(random.lognormvariate(2.7 if self.cms else 2.2, .75)))):
            kind, usual, extensions = ("video", 600000, ["mp4", "webm"]) if draw() < .004 else random.choice(ASSETS)
            host = self.host
            if draw() < .15 + self.outward:
                party = zipf(random, 3000)
                host = THIRD_PARTIES[party - 1] if party <= len(THIRD_PARTIES) else f"cdn.vendor{party}.net"
            name = (f"jquery-{skewed(random, ['3.7.1', '3.6.0', '1.12.4', '3.5.1', '2.2.4', '1.8.3'])}.min"
                    if kind == "script" and draw() < .1 else f"{random.getrandbits(24):x}")
            status = skewed(random, [404, 302, 403, 500]) if draw() < .025 else 200
            size = int(min(1e9, usual * random.lognormvariate(0, 1.5))) if status == 200 else 300
            protocol = ["h2", "h3", "h2", "http/1.1", "h2"][scramble(host) % 5]
            yield (url, seq, host, f"/{kind}/{name}.{skewed(random, extensions)}", kind, status, protocol, size,
                   int(random.lognormvariate(4.6 if protocol == "http/1.1" else 4.2, .8) + size / 1500))
