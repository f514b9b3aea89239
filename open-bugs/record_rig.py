"""The whole scheme as separate processes, with every link through a relay that can cut, reset, delay or (for a delivery node) hide.
It takes 330 ports from BASE_PORT with six validators, and 460 with eleven. SDK devices need PROJECT, after `npm ci && npm run build -w sdk/typescript`."""

import base64
import collections
import itertools
import random

import record_wire as wire
from rig import *

RELAY = r"""const net=require('net'),links=JSON.parse(require('fs').readFileSync(process.argv[1]));let rules=[];const live=new Set();
const rule=(l,how)=>rules.find(r=>r[2]==how&&(r[0]=='*'||r[0]==l[0])&&(r[1]=='*'||r[1]==l[1]));
function pages(l){let buf=Buffer.alloc(0),on=false;return d=>{if(!on){if(!d.subarray(0,12).equals(Buffer.from('HTTP/1.0 200')))return d;
  const e=d.indexOf('\r\n\r\n')+4;on=true;buf=d.subarray(e);d=d.subarray(0,e)}else{buf=Buffer.concat([buf,d]);d=Buffer.alloc(0)}
 const out=[d];while(buf.length>=4&&buf.length>=4+buf.readUInt32BE()){const n=4+buf.readUInt32BE();let p=buf.subarray(0,n),i=4;buf=buf.subarray(n);
  if(rule(l,'hide')){const v=()=>{let x=0,s=1,b;do{b=p[i++];x+=(b&127)*s;s*=128}while(b>127);return x},skip=k=>{const m=v();i+=m*k};
   for(let a=v();a--;){skip(1);for(let b=v();b--;)skip(1)}skip(32);p=Buffer.concat([Buffer.alloc(6),p.subarray(i)]);p.writeUInt32BE(p.length-4)}out.push(p)}return Buffer.concat(out)}}
function carry(c,from,to,slow,change){let due=0;const line=[],next=()=>{while(line.length&&line[0][0]<=Date.now())line.shift()[1]();line.length&&setTimeout(next,line[0][0]-Date.now())};
 const later=f=>{const ms=slow&&rule(c.l,'delay')?.[3]||0;if(!ms&&!line.length)return f();due=Math.max(due,Date.now()+ms);line.push([due,f])==1&&next()};
 from.on('data',d=>{d=change(d);later(()=>to.write(d)||from.pause())}).on('error',()=>{}).on('close',()=>later(()=>{c.over=true;c.on&&c.end()}));to.on('drain',()=>c.on&&from.resume())}
const apply=c=>{if(rule(c.l,'reset')){live.delete(c);c.a.destroy();return c.b?.destroy()}
 if(!(c.on=!rule(c.l,'cut'))){c.a.pause();return c.b?.pause()}
 if(!c.b){c.b=net.connect({host:'127.0.0.1',port:c.l[3],noDelay:true});carry(c,c.a,c.b,true,d=>d);carry(c,c.b,c.a,false,c.l[1].startsWith('delivery')&&!c.l[0].startsWith('delivery')?pages(c.l):d=>d)}
 c.a.resume();rule(c.l,'mute')?c.b.pause():c.b.resume();c.over&&c.end()};
for(const l of links)net.createServer({noDelay:true,pauseOnConnect:true},a=>{const c={l,a,end(){live.delete(c);a.destroySoon();c.b?.destroySoon()}};a.on('error',()=>{});live.add(c);apply(c)}).listen(l[2],'127.0.0.1');
require('readline').createInterface({input:process.stdin}).on('line',s=>{rules=JSON.parse(s);[...live].forEach(apply)}).on('close',()=>process.exit());setTimeout(()=>console.log('up'),200)"""

# The SDK's wallet and till behind the routes of `wallet serve`, so that one driver does for both.
SDK = r"""import {readFileSync} from 'node:fs';import http from 'node:http';
const [sdk,file,home,port,hasTill]=process.argv.slice(2),{Network,SecretKey,Wallet,Till}=await import(sdk+'/dist/index.js'),{FileJournal}=await import(sdk+'/dist/journal/file.js');
const text=readFileSync(home+'/key.toml','utf8'),network=Network.fromToml(readFileSync(file,'utf8'));
const wallet=await Wallet.open({network,key:new SecretKey(text.match(/[0-9a-f]{64}/)[0]),bank:+text.match(/bank = (\d+)/)[1],journal:await FileJournal.open(home+'/journal')});
const till=hasTill&&await Till.open({network,account:wallet.account,wallet,journal:await FileJournal.open(home+'/till')}),events=[],life=''+Date.now(),sales={};
till||wallet.resume().catch(()=>{});const nap=ms=>new Promise(r=>setTimeout(r,ms)),b64=it=>it&&Buffer.from(it).toString('base64');
till&&(async()=>{for(;;){const t=await till.next();events.push({id:t.id,amount:t.payment.terms.amount,mark:t.mark,disposition:t.disposition,returned:t.returned})}})();
async function route(method,url,b){const [,,what,name]=url.pathname.split('/'),ms=1000*(url.searchParams.get('wait_s')??0);
 if(what=='payments'){const o={signal:AbortSignal.timeout(ms)},p=await(b.request?wallet.payRequest(b.request,o):wallet.pay({payee:b.to,amount:BigInt(b.amount),reference:b.reference,...b.within_s&&{withinMs:b.within_s*1000}},o));
  return{id:p.id,state:'confirmed',proof:b64(p.proof),timestamp:Number(p.timestamp),min:Number(p.sway.min),max:p.sway.max==null?null:Number(p.sway.max)}}
 if(what=='cancel'){const p=await wallet.cancel(name,{signal:AbortSignal.timeout(ms)});return{id:name,state:p.verdict??p.state??p,proof:b64(p.proof)}}
 if(what=='balance')return{spendable:await wallet.balance(),is_complete:!wallet.horizon};
 if(what=='events'){const[l,n]=(url.searchParams.get('after')??life+'.0').split('.');if(l!=life)throw{code:'other_till',retry:false};events.length>n||await nap(20);return{events:events.slice(n),next:life+'.'+events.length}}
 if(what=='sales'){if(method=='PUT'){const r=await till.request({amount:BigInt(b.amount),reference:name,expiresInMs:b.expires_in_s*1000});sales[name]={uri:r.uri,expires_at:Number(r.expiresAt),reference:new URL(r.uri).searchParams.get('reference'),end:till.outcome(name)}}
  const s=sales[name];if(!s)throw{code:'unknown_sale',retry:false};const o=await Promise.race([s.end,nap(ms)]);return{...s,end:undefined,state:o?.state??'open',payment:o?.id,returned:o?.returned}}
 return{}}
http.createServer(async(q,a)=>{let s='',out;for await(const d of q)s+=d;try{out=await route(q.method,new URL(q.url,'http://x'),s&&JSON.parse(s))}
 catch(e){a.statusCode=typeof e.code=='string'?409:500;out={code:e.code,retry:e.retry,id:e.id,proof:b64(e.proof),detail:typeof e.code=='string'?e.message:e.stack}}
 a.end(JSON.stringify(out,(_,v)=>typeof v=='bigint'?''+v:v))}).listen(+port,'127.0.0.1')"""


CALLS = {
    "validator": ["archive"],
    "gateway": ["validator", "archive"],
    "archive": ["validator", "archive", "gateway"],
    "delivery": ["gateway", "archive", "delivery"],
    "bank": ["validator", "gateway", "archive", "delivery"],
    "client": ["validator", "gateway", "archive", "delivery", "bank"],
}


class Scheme(Net):
    """A closed network, formed as docs/first-steps.md says. `clients` are network files, each with lines of its own, as the `relayed` roles have.
    If it is `lean`, only the lines to validators and witnesses are relayed, which takes under 100 ports."""

    def __init__(self, n=6, banks=2, gateways=2, clients=3, options=(), relayed=CALLS, lean=False):
        self.ports, self.links, self.rules, self.lock, self.lean = itertools.count(BASE), [], [], threading.Lock(), lean
        pairs = (port for port, _ in zip(self.ports, self.ports))
        self.form(pairs, *options, members=n, gateway=gateways, delivery=2, bank=banks)
        self.wire, self.auditor = wire.Network(self.file), DIR / "m0/auditor.key"
        for node in self.all:
            node.role in relayed and node.set(network=str(self.view(node.name)))
            node.config.write_text(node.config.read_text().replace("[http]\n", "[http]\nrequests_per_second = 0\n"))
        for v, w in zip(self.validators * ("validator" in relayed), self.witnesses):
            at = v.settings["witness"]["address"]
            v.config.write_text(v.config.read_text().replace(f'"{at}"', f'"{self.via(v.name, w.name, at)}"'))
        self.clients = [self.view(f"client-{i}") for i in range(clients)]
        (DIR / "links.json").write_text(json.dumps(self.links))
        self.relay = spawn(
            ["node", "-e", RELAY, DIR / "links.json"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1
        )
        need(self.relay.stdout.readline(), "the relay did not start")
        self.member = must("pass", "--network", self.file, "--keys", self.auditor, "--json").last["pass"]

    def via(self, source, target, at):
        self.links.append([source, target, port := next(self.ports), int(at.rpartition(":")[2])])
        return at.rpartition(":")[0] + f":{port}"

    def view(self, source):
        text = self.file.read_text()
        for role in CALLS[source.partition("-")[0]]:
            for index, entry in enumerate(self.entries[role + "s" * (role != "delivery")]):
                for key in {"address", "http"} & set(entry) - ({"http"} if role == "validator" else set()):
                    if source != f"{role}-{index}" and (role == "validator" or not self.lean):
                        text = text.replace(f'"{entry[key]}"', f'"{self.via(source, f"{role}-{index}", entry[key])}"')
        (path := DIR / f"view-{source}.toml").write_text(text)
        return path

    def lines(self, add=(), remove=()):
        """A rule is [caller, called, how], where a name may be "*". `how` is cut (bytes wait), reset, mute (answers wait), hide, or delay and its ms."""
        with self.lock:
            self.rules[:0] = add
            [self.rules.remove(it) for it in remove]
            self.relay.stdin.write(json.dumps(self.rules) + "\n")


class Account:
    def __init__(self, net, name, bank):
        self.net, self.name, self.bank, self.seed, self.devices = net, name, net.banks[bank], os.urandom(32), []
        self.account = wire.address(bank, wire.public(self.seed))

    order, deposit, books = Wallet.order, Wallet.deposit, Wallet.books

    def open(self, funds=0):
        need(
            until(lambda: self.order("")[0] == 200 and (not funds or self.deposit("first", funds)[0] == 200), 30),
            "no account",
        )
        return self


class Device:
    """One copy of an account's key. `kind` is cli (a command for each call), serve (`wallet serve`), sdk, or sdk-till."""

    def __init__(self, owner, name, kind, view):
        self.owner, self.name, self.kind, self.view, self.dir, self.kid, self.role = (
            owner,
            name,
            kind,
            view,
            DIR / name,
            None,
            "device",
        )
        self.data, self.log, self.token, self.prefix = self.dir, DIR / f"{name}.log", "", []
        self.wipe(), owner.devices.append(self)
        if kind != "cli":
            self.http = f"http://127.0.0.1:{next(owner.net.ports)}"

    def wipe(self):
        empty(self.dir)
        (key := self.dir / "key.toml").touch(0o600)
        key.write_text(f'bank = {self.owner.bank.index}\nsecret = "{self.owner.seed.hex()}"\n')

    place, run, stop, lives, said = Wallet.place, Wallet.run, Node.stop, Node.lives, Node.said

    def start(self):
        port, token = self.http.rpartition(":")[2], DIR / f"{self.name}.token"
        if self.kind == "serve":
            argv = [
                T,
                "wallet",
                "serve",
                *self.place(),
                "--listen",
                f"127.0.0.1:{port}",
                "--token-file",
                token,
                "--timeout-s",
                4,
            ]
        else:
            (DIR / "sdk.mjs").exists() or (DIR / "sdk.mjs").write_text(SDK)
            argv = [
                "node",
                DIR / "sdk.mjs",
                Path(os.environ["PROJECT"]).resolve() / "sdk/typescript",
                self.view,
                self.dir,
                port,
                *["till"] * (self.kind == "sdk-till"),
            ]
        with self.log.open("a") as log:
            self.at, self.kid = log.tell(), spawn([*self.prefix, *argv], stdout=log, stderr=log)
        if self.kind == "serve" and not self.token:
            self.token = need(
                until(lambda: token.exists() and token.read_text().strip(), 30), f"{self.name}: {self.said()}"
            )
        return self

    def ready(self):
        return call(self.http + "/ready", timeout=2)[0] != 0

    def why(self):
        return f"{self.name}: {'runs' if self.lives() else f'exit {self.kid.returncode}'}: {self.said()[-400:]}"

    def ask(self, path, method="GET", body=None, timeout=12):
        return call(self.http + path, method, body, self.token, timeout)
